import sys,glob,collections
d=sys.argv[1]; top=int(sys.argv[2]) if len(sys.argv)>2 else 6
ev=[]
for i,f in enumerate(sorted(glob.glob(d+'/*.ev'))):
    for l in open(f):
        p=l.rstrip('\n').split(' ',3)
        if len(p)==4 and int(p[1])>0: ev.append((p[0],int(p[1]),int(p[1])+int(p[2]),p[3],i))
ev.sort(key=lambda e:e[1])
for r in [e for e in ev if e[0]=='run'][-int(sys.argv[3]) if len(sys.argv)>3 else 0:]:
    E=[e for e in ev if r[1]<=e[2] and e[1]<=r[2]]
    by=collections.defaultdict(list)
    for e in E: by[e[0]].append(e)
    tot=float(r[3])*(r[2]-r[1])/1e6
    pc=lambda k:100*sum(int(e[3]) for e in by[k])/tot
    print('slow%%%.2f srv%.2f late%.2f'%(pc('slow'),pc('srv'),pc('late')),' '.join('%s:%d/%d/%d'%(k,len(v),sum(e[2]-e[1] for e in v)/1000,max(e[2]-e[1] for e in v)/1000) for k,v in sorted(by.items()) if v and k not in('run','slow','srv','late','engsum','frontsum','parsum','setgc','why','discard')))
    for k in('engsum','frontsum','parsum'):
        a=collections.defaultdict(list)
        for e in by[k][5:]: a[e[4]].append([int(x) for x in e[3][6:].split()])
        m=[[sum(c)//len(v) for c in zip(*v)] for v in a.values()]
        if m: print(k,min(m,key=lambda x:x[1]),end=' ')
    w=[sum(c)//5//max(1,len(by['why'])//5) for c in zip(*[[int(x) for x in e[3].split()] for e in by['why']])]; print('aio,again,worker,rest,us',w)
    # episodes at each server
    eps=[]
    for n in set(e[4] for e in by['srv']):
        cur=None
        for e in by['srv']:
            if e[4]!=n: continue
            if cur and e[1]<cur[1]: cur[1]=max(cur[1],e[2]); cur[2]+=int(e[3]); cur[4]=max(cur[4],e[2]-e[1])
            else: cur=[e[1],e[2],int(e[3]),n,e[2]-e[1]]; eps.append(cur)
    blame=collections.Counter(); ex={}
    I=[e for e in E if e[0] in('gc','eng','front','syncW','syncA','aside','populate','seg','rmseg')]
    for c in sorted(eps,key=lambda c:-c[2])[:400]:
        o=[e for e in I if e[1]<c[1] and e[2]>c[0]-1000]
        mine=lambda k,t=0:[e for e in o if e[0]==k and e[4]==c[3] and e[2]-e[1]>t]
        sy=set(e[4] for e in o if e[0][:4]=='sync' and int(e[3].split()[0][5:])>4000)
        b='gc' if mine('gc') else 'disk' if len(sy)>=3 else 'aside' if mine('aside') else 'pop' if mine('populate') else 'eng' if mine('eng') else 'front' if mine('front') else 'peergc' if [e for e in o if e[0]=='gc'] else 'none'
        blame[b]+=c[2]; ex.setdefault(b,[]).append((c,o))
    if top==3: print(' '.join(e[3][-2:]+e[3][6] if e[0]=='seg' else 'x' for e in E if e[4]==2 and e[0] in('seg','rmseg')))
    print(' '.join('%s %.2f%%(%d)'%(k,100*v/tot,len(ex[k])) for k,v in blame.most_common()))
    for k,_ in blame.most_common(top):
        L=ex[k]; c,o=L[len(L)//6]
        print('#',k,'t=%.2f n%d len%d w%d:'%((c[0]-r[1])/1e6,c[3],(c[1]-c[0])/1000,c[4]/1000),'; '.join('%s@%d %+d %d %s'%(e[0],e[4],(e[1]-c[0])/1000,(e[2]-e[1])/1000,e[3]) for e in sorted(sorted([e for e in o if e[4]==c[3] or k in('disk','none','peergc')],key=lambda e:e[1]-e[2])[:4],key=lambda e:e[1])))
