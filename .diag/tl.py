import sys,glob,collections
ev=[]
for i,f in enumerate(sorted(glob.glob(sys.argv[1]+'/*.ev'))):
    for l in open(f):
        p=l.rstrip('\n').split(' ',3)
        if len(p)==4 and int(p[1])>0: ev.append((p[0],int(p[1]),int(p[1])+int(p[2]),p[3],i))
r=min(e[1] for e in ev if e[0]=='run')
H=sorted((e[1],e[4]) for e in ev if e[0]=='handover' and e[1]>r)
print('handovers',[(round((t-r)/1e6,2),n) for t,n in H],'leaders',sorted(set(round((e[1]-r)/1e6,2) for e in ev if e[0]=='leaders' and e[1]>r)))
c=collections.Counter()
for e in ev:
    if e[0]=='srv': c[((e[2]-r)//500000/2,e[4])]+=int(e[3])
print('worst',c.most_common(5))
(t,n),_=c.most_common(1)[0]
b=collections.defaultdict(collections.Counter)
for e in ev:
    k=(e[2]-r)//40000
    if t-.2<k*.04<t+.6 and e[4]==n:
        if e[0] in('moved','busy'): b[k][e[0]]+=int(e[3])
        elif e[0]=='srv': b[k]['w']=max(b[k]['w'],(e[2]-e[1])//1000)
        elif e[0] in('eng','front','gc','leaders','handover'): b[k][e[0]]+=1
print(' | '.join('%.2f '%(k*.04)+' '.join(a[0]+str(v) for a,v in b[k].items()) for k in sorted(b)))
for e in [e for e in ev if e[0]=='front' and e[4]==n and t<(e[1]-r)/1e6<t+.5][2:5]: print(e[3])
